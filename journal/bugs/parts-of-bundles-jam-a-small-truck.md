# Parts of bundles jam a small truck, beside phones that have room

Status: fixed

**How it showed.** An independent test of the rule for drops ran one shelter, a camp of four phones, and a truck of 1 or 4 MB. Of 450 texts, 89 never reached the shelter. Release 0.2.0 had delivered them with the larger truck.

**Cause.** The truck carried parts of bundles, and each part needed three other holders before it could go. A phone gave the valley a receipt only once a shelter had the whole bundle. The rest of the bundle could not cross until the part had gone.

**Fix.** Among few shelters, a phone gives that receipt once a shelter has any part of the bundle.

**Cost.** Phones' receipts can be a little longer. This was not measured.

**Test.** The story `parts-of-bundles-jam-a-small-truck`.
