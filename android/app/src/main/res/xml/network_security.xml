<?xml version="1.0" encoding="utf-8"?>
<!-- The desk is plain HTTP, and never leaves the phone. -->
<network-security-config>
    <domain-config cleartextTrafficPermitted="true">
        <domain includeSubdomains="false">127.0.0.1</domain>
    </domain-config>
</network-security-config>
