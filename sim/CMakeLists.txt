add_subdirectory(hostile)
