#pragma once

#include "platform/descriptor_transfer.h"
