# The guard's side.
tocsin_add_library(screening_policy DEPENDS tocsin_platform)
