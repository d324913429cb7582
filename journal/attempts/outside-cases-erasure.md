# Outside cases for erasure under load and at the desk

[The patch](outside-cases-erasure.patch) adds five cases, whose results are in the twenty-ninth review in [checker-reviews.md](../checker-reviews.md).
Apply it with `patch -p1` in the folder that has `checks/`, after [the cases for a headquarters](headquarters-on-real-processes.md). `erasure-leaves-the-totals` fails, for [an open bug](../bugs/totals-still-count-an-erased-person.md).
