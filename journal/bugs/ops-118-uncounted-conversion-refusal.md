# OPS-118: a quiesced node's refusals of conversions from NL were not counted

Found by a model-run test of the fixes of OPS-101 and OPS-106; no release has it. One added the refusal, and the other the counter. The refusal now counts.

Test: `operations/refused_null_conversion_is_uncounted.py`.
