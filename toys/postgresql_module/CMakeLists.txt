include(../common/module.cmake)
tocsin_add_toy_module(postgresql-parcel /usr/include/postgresql/15/server)
