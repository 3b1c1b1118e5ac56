tocsin_add_library(console DEPENDS tocsin_agent tocsin_http tocsin_report)

find_file(CHART_JS_PATH chart.min.js PATHS /usr/share/javascript/chart.js
  NO_CMAKE_FIND_ROOT_PATH REQUIRED)
file(GLOB page_paths CONFIGURE_DEPENDS page/*.css page/*.html page/*.js page/*.svg)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated/console)
foreach(path IN LISTS page_paths CHART_JS_PATH)
  cmake_path(GET path FILENAME name)
  tocsin_embed_image(generate_console_${name} ${path} console/${name}.inc)
  add_dependencies(tocsin_console generate_console_${name})
endforeach()
