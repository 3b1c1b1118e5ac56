configure_file(server.py ${TOY_OUTPUT_DIRECTORY}/quotes.py COPYONLY)
configure_file(server.js ${TOY_OUTPUT_DIRECTORY}/quotes.js COPYONLY)
