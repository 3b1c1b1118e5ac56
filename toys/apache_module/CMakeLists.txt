include(../common/module.cmake)
tocsin_add_toy_module(apache-parcel /usr/include/apache2 /usr/include/apr-1.0)
