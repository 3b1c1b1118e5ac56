include(../common/module.cmake)
tocsin_add_toy_module(nginx-parcel)
