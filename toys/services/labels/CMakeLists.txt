tocsin_add_toy_builds(labelsd SOURCES main.c ${LINE_SERVER})
