tocsin_add_toy_builds(weighbridged SOURCES main.c ${LINE_SERVER})
