# Explicit-state models of the restart rules, on the production quorum code.
hexad_add_test(model_test
  SOURCES availability_test.cc model_test.cc segment_layout.cc segment_model.cc segment_model_steps.cc
  LIBRARIES hexad_metadata hexad_protocol)
