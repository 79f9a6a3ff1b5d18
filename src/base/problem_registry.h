#pragma once

#include <string>
#include <vector>

// The lasting problems of this process that an operator must fix and that no other process can detect. Its heartbeats
// carry them to `sparsefs status`. Thread-safe.
namespace sparsefs {

// Replaces the problem of `component`, which is a fixed name.
void set_problem(const std::string& component, std::string description);
void clear_problem(const std::string& component);
std::vector<std::string> list_problems();

}  // namespace sparsefs
