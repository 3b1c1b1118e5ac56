tocsin_add_executable(toy-load SOURCES load_main.cpp DEPENDS tocsin_drill)
