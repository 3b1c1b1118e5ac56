tocsin_add_toy_builds(palletsd SOURCES main.c ${LINE_SERVER})
