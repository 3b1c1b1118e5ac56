#pragma once

#include "platform/event_loop.h"
