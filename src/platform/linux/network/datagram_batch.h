#pragma once

#include "platform/datagram_batch.h"
