find_package(Java REQUIRED COMPONENTS Development)
include(UseJava)
add_jar(orders-jar OrderServer.java ENTRY_POINT OrderServer OUTPUT_NAME orders
  OUTPUT_DIR ${TOY_OUTPUT_DIRECTORY})
add_dependencies(toys orders-jar)
