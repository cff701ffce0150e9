using System;

namespace Framelog.Tests
{
    internal static class Assert
    {
        public static void True(bool condition, string expectation)
        {
            if (!condition) throw new InvalidOperationException($"expected {expectation}");
        }

        public static void Equal(object? expected, object? actual, string name) =>
            True(Equals(expected, actual), $"{name} to be {expected}, but it is {actual}");

        public static T Throws<T>(Action action, string messagePart) where T : Exception
        {
            try
            {
                action();
            }
            catch (T exception) when (exception.Message.Contains(messagePart))
            {
                return exception;
            }
            throw new InvalidOperationException($"expected {typeof(T).Name}");
        }
    }
}
