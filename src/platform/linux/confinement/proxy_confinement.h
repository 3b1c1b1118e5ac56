#pragma once

#include "platform/proxy_confinement.h"
