#!/usr/bin/env python3
"""Computes the failure probabilities of docs/lease.md.

Assumes 40,000 hosts, 30% of them hostile at random, and independent packet loss. The constants
repeat those of src/overlay/lease/parameters.h.
"""
import math

WITNESS_COUNT, QUORUM, RELAY_COUNT = 128, 56, 32
HOSTILE_SHARE = 0.3
LEASE_S, TICK_S, ROUND_TRIP_S, NONCE_WINDOW_S, DRIFT_S, POLL_S = 2.9, 0.25, 0.68, 0.05, 0.12, 0.25
# For how long a heartbeat counts after it has reached the site.
VALIDITY_S = LEASE_S - ROUND_TRIP_S - NONCE_WINDOW_S - DRIFT_S - POLL_S
# Datagrams per second from a witness whose cell has two, to one cell.
BASE_RATE = 230 / 52
# The others go to the relay that asked last, which is assumed to be hostile.
RANDOM_RECEIVER_SHARE = 0.75


def compute_binomial_mass(trial_count: int, success_count: int, probability: float) -> float:
    return (math.comb(trial_count, success_count) * probability ** success_count
            * (1 - probability) ** (trial_count - success_count))


def compute_binomial_tail(trial_count: int, min_count: int, probability: float) -> float:
    return sum(compute_binomial_mass(trial_count, count, probability)
               for count in range(max(min_count, 0), trial_count + 1))


def compute_stale_probability(validity_s: float, rate: float, delivery: float) -> float:
    """Return the probability that no copy of an honest witness's heartbeats is valid.

    The other witness of its cell, if honest, repeats them up to one tick later."""
    own_loss = math.pow(1 - delivery, rate * validity_s)
    repeated_loss = math.pow(1 - delivery, rate * (validity_s - TICK_S))
    return own_loss * (HOSTILE_SHARE + (1 - HOSTILE_SHARE) * repeated_loss)


def compute_closures_per_hour(loss: float, site_hostile_share: float, rate: float) -> float:
    """Return the rate at which the quorum is lost, averaged over the draw of the committee."""
    delivery = (1 - loss) * (1 - site_hostile_share) * RANDOM_RECEIVER_SHARE
    stale = compute_stale_probability(VALIDITY_S, rate, delivery)
    expiry_rate = (stale - compute_stale_probability(VALIDITY_S + 1e-3, rate, delivery)) / 1e-3
    return 3600 * sum(
        compute_binomial_mass(WITNESS_COUNT, honest_count, 1 - HOSTILE_SHARE) * honest_count
        * expiry_rate * compute_binomial_mass(honest_count - 1, QUORUM - 1, 1 - stale)
        for honest_count in range(QUORUM, WITNESS_COUNT + 1))


def compute_figures() -> dict[str, float]:
    figures = {}
    for loss, share in ((0.5, 0.3), (0.15, 0.75)):
        for mode, factor in (("base", 1), ("boosted", 2)):
            figures[f"closures_per_hour loss={loss} site_hostile_share={share} {mode}"] = (
                compute_closures_per_hour(loss, share, factor * BASE_RATE))
    figures["all_relays_hostile site_hostile_share=0.75"] = (
        math.comb(525, RELAY_COUNT) / math.comb(700, RELAY_COUNT))
    figures["half_of_committee_hostile"] = compute_binomial_tail(
        WITNESS_COUNT, WITNESS_COUNT // 2, HOSTILE_SHARE)
    for share in (0.1, 0.25, 1 / 3):
        figures[f"quorum_in_scattered_side share={share:.2f}"] = compute_binomial_tail(
            WITNESS_COUNT, QUORUM, share)
    for share in (0.02, 0.1, 1 / 3):
        inside_count = round(share * WITNESS_COUNT)
        outside_count = WITNESS_COUNT - inside_count
        figures[f"quorum_with_all_hostile_keys cut_share={share:.2f}"] = compute_binomial_tail(
            outside_count, QUORUM - inside_count, HOSTILE_SHARE)
        figures[f"main_side_closes_with_silent_hostile cut_share={share:.2f}"] = (
            compute_binomial_tail(outside_count, outside_count - QUORUM + 1, HOSTILE_SHARE))
    return figures


if __name__ == "__main__":
    for name, value in compute_figures().items():
        print(f"{name}: {value:.1g}")
