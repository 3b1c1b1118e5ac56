tocsin_add_toy_builds(stowaged SOURCES main.c ${LINE_SERVER} LIBRARIES uv)
