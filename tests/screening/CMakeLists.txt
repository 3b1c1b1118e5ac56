tocsin_add_toy(deferredd SOURCES deferred_service.c FLAGS -O2 -fno-stack-protector -U_FORTIFY_SOURCE)
