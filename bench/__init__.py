"""The benchmarks. `sparsefs bench` generates and verifies the load; these start the systems and compare them."""
