tocsin_add_toy_builds(interchanged SOURCES main.c ${LINE_SERVER})
