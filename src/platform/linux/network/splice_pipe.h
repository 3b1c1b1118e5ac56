#pragma once

#include "platform/splice_pipe.h"
