// The command loop of the line protocols. A request is "VERB argument", and a reply is one line.
#pragma once

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "common/toy.h"

// `verb` is in upper case. Returns false for a verb that it does not know.
typedef bool (*CommandHandler)(void* session, const char* verb, char* argument, FILE* output);

// Serves until the end of `input`, and closes both streams. Unless the handler knows them, STATUS
// returns the status text and NOTE the checksum of an argument of any length.
void serve_commands(FILE* input, FILE* output, CommandHandler handler, void* session);
// Returns true, as a ToyConnectionHandler does.
bool serve_socket_commands(int connection, CommandHandler handler, void* session);

void print_checksum_reply(FILE* output, uint32_t checksum);
