add_custom_target(toys)
