#pragma once

#include "platform/socket_option.h"
