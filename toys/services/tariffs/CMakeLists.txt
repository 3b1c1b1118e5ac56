tocsin_add_toy_builds(tariffsd SOURCES main.c ${LINE_SERVER})
tocsin_add_toy(ledgerd SOURCES ledger.c ${LINE_SERVER} FLAGS -O2 ${TOY_HARDENED_FLAGS})

set(data_directory ${TOY_OUTPUT_DIRECTORY}/tariffs-data)
configure_file(rates.txt ${data_directory}/rates.txt COPYONLY FILE_PERMISSIONS OWNER_READ OWNER_WRITE)
file(CHMOD ${data_directory} PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE)
