#pragma once

#include "platform/inet_socket.h"
