pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET GLOBAL libzstd)
tocsin_add_library(overlay DEPENDS tocsin_alert tocsin_common PkgConfig::ZSTD)
