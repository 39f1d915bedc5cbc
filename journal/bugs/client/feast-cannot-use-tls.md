# The Feast store could not use TLS

**Found by** an independent model tester of training: `tls: {ca_file: ...}` in `feature_store.yaml` raised `TypeError` at the first request.

**Cause.** YAML cannot express a `TlsOptions`, and the store passed its values on unconverted.

**Fix.** A mapping or a Boolean becomes a `TlsOptions`. A numeric `password` still raises `TypeError`: YAML has already changed `007` to 7, so converting it back would be a guess.

**Test.** `test_tls_options_are_a_mapping`.
