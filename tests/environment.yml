# The Python tools and stock programs that the tests use:
#   micromamba create -y -p .tools/python -f tests/environment.yml
channels:
  - conda-forge
dependencies:
  - python=3.13
  - pyarrow=23
  - libarrow-flight=23
  - pyiceberg=0.11
  - pandas
  - polars
  - pyspark=4.1
  - boto3
  - python-confluent-kafka=2.14
  - minio-server
  - pip
  - setuptools
  - pytest
  - pytest-xdist
  - ruff=0.16
  - mypy=1.20
