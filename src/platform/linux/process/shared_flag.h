#pragma once

#include "platform/shared_flag.h"
