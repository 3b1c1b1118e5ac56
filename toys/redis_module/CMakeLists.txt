include(../common/module.cmake)
tocsin_add_toy_module(redis-parcel)
tocsin_add_toy_module(redis-parcel-patched)
target_compile_definitions(redis-parcel-patched PRIVATE TOY_PATCHED=1)
