# 664: The JSON feed omitted row lengths and aisles

Found by a model-run test of requests, commands and reads. Two shows with different adjacent seats had equal feeds.

**Cause.** The encoder lacked both fields.

**Fix.** `create_section` has `row_length`, and `set_seat_label` has `gap_before`.

**Cost.** Two more optional fields.

**Test.** `TestChangeLines`. In a rerun on real processes the feeds differ.
