#pragma once

#include "platform/local_socket.h"
