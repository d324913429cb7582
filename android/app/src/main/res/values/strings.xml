<?xml version="1.0" encoding="utf-8"?>
<resources>
    <string name="app_name" translatable="false">Floodline</string>
    <string name="untested">This app was released without ever having run on a phone. Check that a report from this phone reaches the shelter before you rely on it.</string>

    <string name="join_lead">Join the camp’s Wi-Fi. Then point the phone’s camera at the shelter’s invitation, or type its code here.</string>
    <string name="code">Invitation code</string>
    <string name="name">Your name</string>
    <string name="shelter_address">Shelter’s address, only if staff give you one</string>
    <string name="join">Join</string>
    <string name="join_again">Join again with a new code</string>

    <string name="password_lead">Choose a password. You will sign in on this phone with your name and this password.</string>
    <string name="password">Password</string>
    <string name="set_password">Set the password</string>
    <string name="reset_password">Set a new password</string>

    <string name="not_joined">This phone has not joined a shelter yet.</string>
    <string name="starting">Starting…</string>
    <string name="running">Passing reports on to devices in range.</string>
    <string name="discovery_failing">This phone cannot find other devices. Join the camp’s Wi-Fi, and turn off any VPN.</string>
    <string name="stopped">Floodline stopped, and is starting again: %s</string>

    <string name="export_saved">The file has been saved.</string>
    <string name="export_failed">The file is incomplete, so export it again: %s</string>
</resources>
