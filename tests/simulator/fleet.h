#pragma once

// A deterministic simulator of the put path of a fleet. The decisions come from the product's planners and policies;
// links, TCP and disks are models. See docs/sizing.md and journal/fleet-simulator.md.

#include "simulator/report.h"
#include "simulator/scenario.h"

namespace sparsefs::simulator {

// Runs until the measured cycles have ended, or for three periods after the last of them was due.
Report simulate_fleet(const Scenario& scenario);

}  // namespace sparsefs::simulator
