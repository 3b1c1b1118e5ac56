tocsin_add_toy_builds(routesd SOURCES main.c LIBRARIES microhttpd jansson)
