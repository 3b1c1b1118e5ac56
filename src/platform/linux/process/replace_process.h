#pragma once

#include "platform/replace_process.h"
