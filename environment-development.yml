# What tests, lint and benchmarks need too. Their `make` targets add it to .env/.
name: sparsefs
channels:
  - conda-forge
  - nodefaults
dependencies:
  - clang-tools=22
  - clangxx=22
  - compiler-rt=22
  - minio-server=2025.01.20.14.49.07
  - etcd=3.4.16  # For etcdctl, and for the tests of an upgrade from it.
  - gtest=1.17
  - rapidcheck=2023.4.13
  - pytest=9
  - pytest-xdist=3
  - pytest-timeout=2
  - numpy=2
  - safetensors=0.8
  - h5py=3
  - fio=3.41
  - rsync=3
  - runc=1.4
  - ruff=0.16.9
  - mypy=1.20
  - libclang13=22  # Otherwise the newest one brings a second LLVM.
