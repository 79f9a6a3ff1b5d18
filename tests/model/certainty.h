#pragma once

namespace sparsefs::model {

// A three-valued boolean, for the facts that a fault or a concurrent call leaves open.
struct Certainty {
  Certainty(bool value = false) : is_possible(value), is_certain(value) {}  // NOLINT(google-explicit-constructor)
  Certainty(bool possible, bool certain) : is_possible(possible || certain), is_certain(certain) {}

  Certainty operator!() const { return {!is_certain, !is_possible}; }
  friend Certainty operator&(Certainty left, Certainty right) {
    return {left.is_possible && right.is_possible, left.is_certain && right.is_certain};
  }
  friend Certainty operator|(Certainty left, Certainty right) { return !((!left) & (!right)); }

  bool is_possible;
  bool is_certain;
};

inline const Certainty kUnknown{/*possible=*/true, /*certain=*/false};

}  // namespace sparsefs::model
