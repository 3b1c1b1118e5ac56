tocsin_add_toy_builds(lockersd SOURCES main.cpp LIBRARIES expat sodium sqlite3)
