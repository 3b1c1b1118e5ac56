tocsin_add_toy_builds(redis-parcel MODULE SOURCES parcel.c)
