# Each binding is built only if its runtime's headers are installed.

find_path(NODE_INCLUDE_DIRECTORY node_api.h PATH_SUFFIXES node)
if(NODE_INCLUDE_DIRECTORY)
  include_directories(SYSTEM ${NODE_INCLUDE_DIRECTORY})
  tocsin_add_toy_builds(barcodes-node MODULE SOURCES node_binding.c)
  configure_file(server.js ${TOY_OUTPUT_DIRECTORY}/barcodes.js COPYONLY)
endif()

find_package(Java QUIET COMPONENTS Development)
if(Java_FOUND)
  include(UseJava)
  file(REAL_PATH ${Java_JAVAC_EXECUTABLE} compiler_path)
  cmake_path(GET compiler_path PARENT_PATH compiler_directory)
  include_directories(SYSTEM ${compiler_directory}/../include ${compiler_directory}/../include/linux)
  tocsin_add_toy_builds(barcodes-jvm MODULE SOURCES jni_binding.c)
  add_jar(barcodes-jar BarcodeServer.java ENTRY_POINT BarcodeServer OUTPUT_NAME barcodes
    OUTPUT_DIR ${TOY_OUTPUT_DIRECTORY})
  add_dependencies(toys barcodes-jar)
endif()
