#include "guard/kernel/kernel_path.h"

namespace tocsin {

const bool kHasKernelPath = false;

std::unique_ptr<KernelPath> make_kernel_path(ServiceContext& /*service*/) { return nullptr; }

}  // namespace tocsin
