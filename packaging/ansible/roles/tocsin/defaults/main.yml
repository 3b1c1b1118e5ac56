---
# A .deb or .rpm file on the control machine. If it is empty, the package comes from a repository.
tocsin_package_file: ""
# From `tocsin token create`. Only a host that has not joined yet needs it.
tocsin_token: ""
# Further arguments of `tocsin join`, such as [--intermittent].
tocsin_join_arguments: []
# Whether to adopt every listening unit, in observe mode.
tocsin_adopts_all: false
tocsin_enables_metrics: false
