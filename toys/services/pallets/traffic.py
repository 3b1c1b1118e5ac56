"""Traffic for palletsd: a heap overflow that crashes later, in another thread."""

from toys.services.lines import LineToy
from toys.services.overflow import list_builds

TOY = LineToy(
    name="pallets",
    verb=b"LOAD",
    alert_type="buffer-overflow",
    max_legal_bytes=1199,
    control_offset=1200,  # The size field of the next chunk.
    max_attack_bytes=2000,
)
TOYS = list_builds(TOY, "palletsd")
