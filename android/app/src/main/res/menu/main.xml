<?xml version="1.0" encoding="utf-8"?>
<menu xmlns:android="http://schemas.android.com/apk/res/android">
    <item android:id="@+id/reset_password" android:title="@string/reset_password" />
    <item android:id="@+id/join_again" android:title="@string/join_again" />
</menu>
