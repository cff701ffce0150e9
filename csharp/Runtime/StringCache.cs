#nullable enable

using System;
using System.Collections.Generic;
using System.Text;

namespace Framelog
{
    /// <summary>Decodes recurring UTF-8, such as a server's address, with one allocation per distinct value.</summary>
    internal sealed class StringCache
    {
        private const int MaxEntryCount = 64;
        private readonly List<(byte[] Bytes, string Text)> _entries = new();

        public string GetString(ReadOnlySpan<byte> bytes)
        {
            foreach (var entry in _entries)
            {
                if (bytes.SequenceEqual(entry.Bytes)) return entry.Text;
            }
            if (_entries.Count == MaxEntryCount) _entries.Clear();
            string text = Encoding.UTF8.GetString(bytes);
            _entries.Add((bytes.ToArray(), text));
            return text;
        }
    }
}
