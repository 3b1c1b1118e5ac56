tocsin_add_toy_builds(archivesd SOURCES main.c)
file(COPY data/ DESTINATION ${TOY_OUTPUT_DIRECTORY}/archives-data)
